"""A topic of video packets. A frame is valid only if no message was lost since its keyframe.

FFmpeg's H.264 and VP9 decoders conceal a lost reference frame without an error or a flag, so the messages' own times
must show the loss, or else H.264's frame numbers. journal/lost-video-messages.md compares the alternatives.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain, count, islice
from typing import Any, Self

import av
import numpy as np

from coframe.site.logs.reader import Frame, LogError
from coframe.site.logs.ros.bag import Topic
from coframe.site.logs.ros.container import Times, estimate_period
from coframe.site.logs.ros.decoding import get_data, get_fields
from coframe.site.logs.ros.h264 import START_CODE, FrameNumbers

_CODECS = {"264": "h264", "265": "hevc", "hevc": "hevc", "vp9": "vp9", "av1": "libdav1d"}
_INITIAL_KEYFRAME_DISTANCE_NS = 500_000_000
_MAX_PARAMETER_SEARCH_COUNT = 300
_STAMP_SAMPLE_COUNT = 64
_ORDER_CHECK_FRAME_COUNT = 8  # Decoded at the start of each episode, so that B-frames are refused while indexing.
_LOSS_PERIODS = 1.5  # A longer interval between two stamps means that a message was lost.
_CANDIDATE_PERIODS = 1.2  # Indexing reads the stamps only around longer intervals between log times.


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


def _get_stamp(fields: dict[str, Any], stamp_field: str | None, log_time: int) -> int:
    """Return the encoder's `pts`, the capture time in `header` or `timestamp`, or without a field the log time."""
    if stamp_field is None:
        return log_time
    if isinstance(value := fields.get(stamp_field), int):
        return value
    parts = get_fields(get_fields(value).get("stamp", value))
    return int(parts.get("sec", 0)) * 10**9 + int(parts.get("nanosec", parts.get("nsec", 0)))


@dataclass(frozen=True)
class Video:
    topic: Topic
    codec: str
    parameter_sets: bytes  # Some encoders send them only before their first keyframe.
    stamp_field: str | None
    max_stamp_interval: float

    @classmethod
    def from_topic(cls, topic: Topic, times: Times, codec: str) -> Self:
        messages = (get_fields(message.decode()) for message in topic.iterate_messages(int(times[0]), int(times[-1])))
        sample = list(islice(messages, _STAMP_SAMPLE_COUNT))
        searched = islice(chain(sample, messages), _MAX_PARAMETER_SEARCH_COUNT if codec in ("h264", "hevc") else 0)
        parameter_sets = next(filter(None, (_extract_parameter_sets(codec, get_data(item)) for item in searched)), b"")
        for stamp_field in ("pts", "timestamp", "header"):
            stamps = [_get_stamp(fields, stamp_field, 0) for fields in sample]
            if stamps == sorted(stamps) and len(distinct_stamps := np.unique(stamps)) > len(stamps) / 2:
                return cls(topic, codec, parameter_sets, stamp_field, _LOSS_PERIODS * estimate_period(distinct_stamps))
        return cls(topic, codec, parameter_sets, None, _LOSS_PERIODS * estimate_period(np.unique(times)))

    def list_damaged_intervals(self, times: Times) -> list[tuple[int, int]]:
        """Return the log times of the first message after each loss, and of the next keyframe or the end."""
        intervals: list[tuple[int, int]] = []
        for time in self._find_losses(np.unique(times)):
            if not intervals or time > intervals[-1][1]:
                keyframe = next(self._decode_frames(time, int(times[-1])), None)
                intervals.append((time, int(times[-1]) + 1 if keyframe is None else keyframe.pts))
        return intervals

    def _find_losses(self, times: Times) -> list[int]:
        candidates = np.flatnonzero(np.diff(times) > _CANDIDATE_PERIODS * estimate_period(times))
        pairs, blocks = np.stack([times[candidates], times[candidates + 1]], axis=1), self.topic.blocks
        needed_times, stamps = np.unique(pairs), {}
        starts = np.searchsorted(needed_times, blocks["first_time"])
        for block in blocks[starts < np.searchsorted(needed_times, blocks["last_time"], side="right")]:
            try:
                for message in self.topic.read_block(block, count()):
                    stamps[message.time] = _get_stamp(get_fields(message.decode()), self.stamp_field, message.time)
            except LogError:
                continue  # Each clip that needs the block reports it.
        known_pairs = ((before, after) for before, after in pairs.tolist() if before in stamps and after in stamps)
        return [after for before, after in known_pairs if stamps[after] - stamps[before] > self.max_stamp_interval]

    def find_first_decodable_time(self, first_time: int, last_time: int) -> int:
        """Return the time of the first frame that needs no earlier message, or `last_time` + 1."""
        times = [frame.pts for frame in islice(self._decode_frames(first_time, last_time), _ORDER_CHECK_FRAME_COUNT)]
        return times[0] if times else last_time + 1

    def iterate_frames(self, times: Times) -> Iterator[tuple[int, Frame]]:
        """Yield the valid frames at the ascending `times`."""
        selected_times, has_keyframe = set(times.tolist()), False
        for start_time in self.topic.iterate_earlier_times(int(times[0]), _INITIAL_KEYFRAME_DISTANCE_NS):
            for frame in self._decode_frames(start_time, int(times[-1])):
                if not (has_keyframe := has_keyframe or frame.pts <= times[0]):
                    break
                if frame.pts in selected_times:
                    yield frame.pts, np.asarray(frame.to_ndarray(format="rgb24"), np.uint8)
            if has_keyframe:
                return

    def _create_decoder(self) -> Any:
        decoder: Any = av.CodecContext.create(self.codec, "r")
        decoder.thread_count, decoder.extradata = 1, self.parameter_sets or None
        return decoder

    def _decode_packets(self, first_time: int, last_time: int) -> Iterator[Any]:
        """Yield each decoded frame with its log time as `pts`, and None where a message is lost or invalid."""

        def decode_packet(packet: Any) -> list[Any]:
            try:
                return [None if frame.is_corrupt else frame for frame in decoder.decode(packet)]
            except av.InvalidDataError:  # Normal before a keyframe.
                return [None]

        decoder, previous_stamp = self._create_decoder(), None
        numbers = FrameNumbers(self.parameter_sets) if self.codec == "h264" and self.stamp_field is None else None
        for message in self.topic.iterate_messages(first_time, last_time):
            fields = get_fields(message.decode())
            stamp = _get_stamp(fields, self.stamp_field, message.time)
            has_gap = numbers is not None and numbers.detect_gap(get_data(fields))
            if has_gap or (previous_stamp is not None and stamp - previous_stamp > self.max_stamp_interval):
                yield from [*decode_packet(None), None]  # Decoding None flushes the decoder, which ends its use.
                decoder = self._create_decoder()
            packet, previous_stamp = av.Packet(get_data(fields)), stamp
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
