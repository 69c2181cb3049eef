"""A topic of video packets. A frame is valid only if no message was lost since its keyframe.

FFmpeg's H.264 and VP9 decoders conceal a lost reference frame without an error or a flag, so the messages' own times
must show the loss, or else the counters in the packets. journal/lost-video-messages.md compares the alternatives.
"""

import math
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain, dropwhile, islice
from typing import Any, Self

import av
import numpy as np

from coframe.datasets.images import configure_decoder
from coframe.datasets.reader import LogError
from coframe.datasets.ros.bag import Topic
from coframe.datasets.ros.container import Times, estimate_period
from coframe.datasets.ros.decoding import get_data, get_fields
from coframe.datasets.ros.h264 import START_CODE
from coframe.datasets.ros.video_scan import VideoScan, choose_stamp_field, find_irregular_parts, is_keyframe, scan_video

_CODECS = {"264": "h264", "265": "hevc", "hevc": "hevc", "vp9": "vp9", "av1": "libdav1d"}
_INITIAL_KEYFRAME_DISTANCE_NS = 500_000_000
_MAX_PARAMETER_SEARCH_COUNT = 300
_MARGIN_MESSAGE_COUNT = 16
_STAMP_SAMPLE_COUNT = 64
_ORDER_CHECK_FRAME_COUNT = 8  # Decoded at the start of each episode, so that B-frames are refused while indexing.


def find_codec(fields: dict[str, Any]) -> str | None:
    """Return the name of the decoder for a camera's message, or None for a whole image."""
    description = str(fields.get("format") or fields.get("encoding")).lower()
    return next((name for word, name in _CODECS.items() if word in description), None)


def _extract_parameter_sets(codec: str, data: bytes) -> bytes:
    """Return the VPS, SPS and PPS units of an Annex B packet."""
    units = [unit for unit in data.split(START_CODE)[1:] if unit]
    if codec == "h264":
        return b"".join(START_CODE + unit for unit in units if unit[0] & 0x1F in (7, 8))
    return b"".join(START_CODE + unit for unit in units if unit[0] >> 1 in (32, 33, 34))


def _iterate_readable_messages(topic: Topic, first_time: int, last_time: int) -> Iterator[tuple[int, dict[str, Any]]]:
    """Each clip that needs one of the other messages reports it."""
    for message in topic.iterate_messages(first_time, last_time, skip_unreadable=True):
        with suppress(LogError):
            yield message.time, get_fields(message.decode())


@dataclass(frozen=True)
class Video:
    """Indexing scans a large topic only where its log times are irregular. Each read scans the rest of its range."""

    topic: Topic
    codec: str
    parameter_sets: bytes  # Some encoders send them only before their first keyframe.
    stamp_field: str | None
    margin_ns: int  # What a read scans on each side, so that the rate is known.
    allows_hidden_losses: bool
    scan: VideoScan = VideoScan(frozenset(), frozenset())  # noqa: RUF009 (immutable)
    scanned_intervals: tuple[tuple[float, float], ...] = ()

    @classmethod
    def from_topic(cls, topic: Topic, times: Times, codec: str, allows_hidden_losses: bool) -> Self:
        messages = (fields for _, fields in _iterate_readable_messages(topic, int(times[0]), int(times[-1])))
        sample = list(islice(messages, _STAMP_SAMPLE_COUNT))
        searched = islice(chain(sample, messages), _MAX_PARAMETER_SEARCH_COUNT if codec in ("h264", "hevc") else 0)
        parameter_sets = next(filter(None, (_extract_parameter_sets(codec, get_data(item)) for item in searched)), b"")
        margin_ns = int(_MARGIN_MESSAGE_COUNT * estimate_period(times))
        video = cls(topic, codec, parameter_sets, choose_stamp_field(sample), margin_ns, allows_hidden_losses)
        for part in [times] if topic.is_small else find_irregular_parts(times):
            messages_of_part = _iterate_readable_messages(topic, int(part[0]), int(part[-1]))
            first_time = -math.inf if part[0] == times[0] else int(part[0]) + margin_ns
            last_time = math.inf if part[-1] == times[-1] else int(part[-1]) - margin_ns
            video = video._add_scan(messages_of_part, part, starts_at_keyframe=part[0] != times[0])
            video = replace(video, scanned_intervals=(*video.scanned_intervals, (first_time, last_time)))
        return video

    def _is_keyframe(self, message: tuple[int, dict[str, Any]]) -> bool:
        return is_keyframe(self.codec, get_data(message[1]))

    def _add_scan(self, messages: Iterable[tuple[int, dict[str, Any]]], times: Times, starts_at_keyframe: bool) -> Self:
        """Within a topic, the messages before the first keyframe would look like a loss."""
        messages = dropwhile(lambda message: starts_at_keyframe and not self._is_keyframe(message), messages)
        scan = scan_video(messages, times, self.codec, self.parameter_sets, self.stamp_field)
        return replace(self, scan=self.scan.add_scan(scan))

    def _scan_interval(self, first_time: int, last_time: int) -> Self:
        """Return this video with the losses and duplicates of the interval."""
        if any(start <= first_time and last_time <= stop for start, stop in self.scanned_intervals):
            return self
        messages, stop_time = [], last_time + self.margin_ns
        for message in _iterate_readable_messages(self.topic, first_time - self.margin_ns, np.iinfo(np.int64).max):
            # VP9 can show a loss at any later frame of its GOP.
            if message[0] > stop_time and (self.codec != "vp9" or self._is_keyframe(message)):
                break
            messages.append(message)
        # Without a keyframe of the usual kind, as with intra refresh, the decoder can still find a start.
        has_keyframe = any(self._is_keyframe(message) for message in messages if message[0] <= last_time)
        video = self._add_scan(messages, np.array([time for time, _ in messages], np.int64), has_keyframe)
        if video.scan.hidden_loss_cause and not (self.scan.hidden_loss_cause or self.allows_hidden_losses):
            raise ValueError(
                f"at log time {first_time} ns, {self.topic.name} {video.scan.hidden_loss_cause}; add "
                "no_hidden_video_losses to `assume` to read such frames"
            )
        return video

    def list_damaged_intervals(self, times: Times) -> list[tuple[int, int]]:
        """Return the log times of the first message after each loss, and of the next keyframe or the end."""
        intervals: list[tuple[int, int]] = []
        for time in sorted(self.scan.loss_times):
            if not intervals or time > intervals[-1][1]:
                keyframe = next(self._decode_frames(time, int(times[-1])), None)
                intervals.append((time, int(times[-1]) + 1 if keyframe is None else keyframe.pts))
        return intervals

    def find_first_decodable_time(self, first_time: int, last_time: int) -> int:
        """Return the time of the first frame that needs no earlier message, or `last_time` + 1."""
        times = [frame.pts for frame in islice(self._decode_frames(first_time, last_time), _ORDER_CHECK_FRAME_COUNT)]
        return times[0] if times else last_time + 1

    def iterate_frames(self, times: Times) -> Iterator[tuple[int, av.VideoFrame]]:
        """Yield the valid frames at the ascending `times`."""
        selected_times, has_keyframe = set(times.tolist()), False
        for start_time in self.topic.iterate_earlier_times(int(times[0]), _INITIAL_KEYFRAME_DISTANCE_NS):
            for frame in self._scan_interval(start_time, int(times[-1]))._decode_frames(start_time, int(times[-1])):
                if not (has_keyframe := has_keyframe or frame.pts <= times[0]):
                    break
                if frame.pts in selected_times:
                    yield frame.pts, frame
            if has_keyframe:
                return

    def _create_decoder(self) -> Any:
        decoder: Any = av.CodecContext.create(self.codec, "r")
        configure_decoder(decoder)
        decoder.extradata = self.parameter_sets or None
        return decoder

    def _decode_packets(self, first_time: int, last_time: int) -> Iterator[Any]:
        """Yield each decoded frame with its log time as `pts`, and None where a message is lost or invalid."""

        def decode_packet(packet: Any) -> list[Any]:
            try:
                return [None if frame.is_corrupt else frame for frame in decoder.decode(packet)]
            except av.InvalidDataError:  # Normal before a keyframe.
                return [None]

        decoder, time, packets_at_time = self._create_decoder(), None, set[bytes]()
        for message in self.topic.iterate_messages(first_time, last_time):
            data = get_data(get_fields(message.decode()))
            if message.time != time:
                time, packets_at_time = message.time, set()
            if time in self.scan.duplicate_times or data in packets_at_time:
                continue
            packets_at_time.add(data)
            if time in self.scan.loss_times:
                yield from [*decode_packet(None), None]  # Decoding None flushes the decoder, which ends its use.
                decoder = self._create_decoder()
            packet = av.Packet(data)
            packet.pts = message.time
            yield from decode_packet(packet)
        yield from decode_packet(None)

    def _decode_frames(self, first_time: int, last_time: int) -> Iterator[Any]:
        """Yield the frames from each keyframe of the interval up to the next loss."""
        previous_time = None
        for frame in self._decode_packets(first_time, last_time):
            if frame is None:
                previous_time = None
            elif previous_time is not None and frame.pts < previous_time:
                raise ValueError(f"{self.topic.name} has B-frames, expected messages in the order of their frames")
            elif previous_time is not None or frame.key_frame:
                previous_time = frame.pts
                yield frame
