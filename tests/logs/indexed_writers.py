"""Write recordings whose frames and actions both carry a frame id, and read them as a site does."""

import json
from functools import cache, partial
from unittest.mock import patch

import av
import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
from av.video.frame import PictureType

from coframe.datasets import LogError, LogOptions, open_logs
from coframe.datasets.clips import ClipReader
from coframe.datasets.steps import Step
from tests.logs import bag_writers
from tests.logs.test_damaged_logs import CODECS

FRAME_SIZE, BIT_COUNT, FPS, CAMERA = (64, 96), 12, 30, "observation.images.top"
FRAGMENTED = {"movflags": "frag_keyframe+empty_moov"}  # Without an edit list, B-frames delay the first frame.
VISIBLE_LOSSES = ("no_hidden_video_losses",)
BAG_WRITERS = {
    "mcap": partial(bag_writers.write_mcap, order_messages=list),
    "sqlite": bag_writers.write_humble_sqlite,
    "rosbag1": bag_writers.write_rosbag1,
}


def draw_frames(frame_ids):
    """The vertical bars are the bits of the id."""
    bars = 40 + 170 * (np.array(frame_ids, int)[:, None] >> np.arange(BIT_COUNT) & 1)
    return np.tile(bars.repeat(8, axis=1)[:, None, :, None], (1, FRAME_SIZE[0], 1, 3)).astype(np.uint8)


def decode_frame_ids(frames):
    bits = frames.reshape(len(frames), FRAME_SIZE[0], BIT_COUNT, -1).mean(axis=(1, 3)) > 125
    return (bits << np.arange(BIT_COUNT)).sum(axis=1)


def write_video(path, frames, rate=FPS, options=None, lost_indices=(), **display):
    path.parent.mkdir(parents=True, exist_ok=True)
    with av.open(str(path), "w", options=options or {}) as container:
        stream = container.add_stream("libx264", rate, {"g": "10", "preset": "veryfast", "threads": "1"})
        stream.codec_context.height, stream.codec_context.width = frames.shape[1:3]
        if display:
            stream.set_display_rotation(display.pop("degrees"), **display)
        for index, pixels in enumerate(frames):
            frame = av.VideoFrame.from_ndarray(np.ascontiguousarray(pixels), "rgb24")
            frame.pts = index
            if index not in lost_indices:
                container.mux(stream.encode(frame))
        container.mux(stream.encode())


def write_concatenated_video(path, clips, rate=FPS, gop_size=10):
    """Start a GOP at each of `clips`, which are lists of frame ids, as LeRobot's concatenation of episodes does."""
    options, first_index = {"g": str(gop_size), "sc_threshold": "0", "bf": "0", "threads": "1"}, 0
    with av.open(str(path), "w") as container:
        stream = container.add_stream("libx264", rate, options | {"forced-idr": "1"})
        stream.codec_context.height, stream.codec_context.width = FRAME_SIZE
        for frame_ids in clips:
            for index, pixels in enumerate(draw_frames(frame_ids)):
                frame = av.VideoFrame.from_ndarray(pixels, "rgb24")
                frame.pts, frame.pict_type = first_index + index, PictureType.NONE if index else PictureType.I
                container.mux(stream.encode(frame))
            first_index += len(frame_ids)
        container.mux(stream.encode())


def write_table(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    parquet.write_table(pa.Table.from_pylist(rows), path)


def list_rows(episode_index, frame_ids, times=None):
    times = np.arange(len(frame_ids)) / FPS if times is None else times
    return [
        {"episode_index": episode_index, "frame_index": index, "timestamp": float(time), "action": [float(frame_id)]}
        for index, (frame_id, time) in enumerate(zip(frame_ids, times, strict=True))
    ]


def write_info(root, version, **fields):
    name = "{episode_index}" if version == "v2.1" else "{file_index}"
    features = {"action": {"dtype": "float32", "shape": [1]}, CAMERA: {"dtype": "video", "shape": [*FRAME_SIZE, 3]}}
    paths = {"data_path": f"data/0/{name}.parquet", "video_path": f"videos/{{video_key}}/{name}.mp4"}
    info = {"codebase_version": version, "fps": FPS, "features": features | fields.pop("features", {})}
    (root / "meta").mkdir(parents=True, exist_ok=True)
    (root / "meta/info.json").write_text(json.dumps(info | paths | fields))


def write_v2_episode(root, index, frame_ids, times=None, video_ids=None, **video_options):
    write_info(root, "v2.1")
    write_table(root / f"data/0/{index}.parquet", list_rows(index, frame_ids, times))
    write_video(root / f"videos/{CAMERA}/{index}.mp4", draw_frames(video_ids or frame_ids), **video_options)
    with (root / "meta/episodes.jsonl").open("a") as file:
        file.write(json.dumps({"episode_index": index, "length": len(frame_ids)}) + "\n")


def write_v3_file(root, file_index, episodes, changes=None, surplus_count=0, time_offset_s=0, **video_options):
    """`episodes` maps an index to frame ids, and `changes` an index to the fields of its video's metadata."""
    write_info(root, "v3.0")
    rows, entries = [], []
    for index, frame_ids in episodes.items():
        video = {"chunk_index": 0, "file_index": file_index, "from_timestamp": len(rows) / FPS}
        rows += list_rows(index, frame_ids, time_offset_s + np.arange(len(frame_ids)) / FPS)
        video |= {"to_timestamp": len(rows) / FPS} | (changes or {}).get(index, {})
        entry = {"episode_index": index, "length": len(frame_ids), "data/chunk_index": 0, "data/file_index": file_index}
        entries.append(entry | {f"videos/{CAMERA}/{key}": value for key, value in video.items()})
    write_table(root / f"data/0/{file_index}.parquet", rows)
    write_table(root / f"meta/episodes/0/{file_index}.parquet", entries)
    frames = draw_frames([row["action"][0] for row in rows] + [0] * surplus_count)
    write_video(root / f"videos/{CAMERA}/{file_index}.mp4", frames, **video_options)


def build_header(stamp_ms, offset_ms=0):
    """With an `offset_ms` of 0, the stamp is on the clock of the log times."""
    seconds, nanoseconds = divmod(bag_writers.START_TIME_NS + round((stamp_ms + offset_ms) * 10**6), 10**9)
    return {"stamp": {"sec": seconds, "nanosec": nanoseconds}}


def list_stamped_images(frame_ids, log_times_ms, stamps_ms, topic="/camera/image_raw"):
    """A stamp of None is unset."""
    return [
        (time_ms, topic, bag_writers.IMAGE, bag_writers.build_raw_image(frame, **header))
        for frame, time_ms, stamp_ms in zip(draw_frames(frame_ids), log_times_ms, stamps_ms, strict=True)
        for header in [{} if stamp_ms is None else {"header": build_header(stamp_ms)}]
    ]


def list_image_messages(frame_ids, times_ms):
    messages = []
    for frame_id, frame, time_ms in zip(frame_ids, draw_frames(frame_ids), times_ms, strict=True):
        messages += [bag_writers.build_twist(time_ms, frame_id), *bag_writers.list_images([frame], start_ms=time_ms)]
    return messages


def write_unsorted_bag(directory, messages, container="mcap", name="run"):
    directory.mkdir(exist_ok=True)
    with patch.object(bag_writers, "_sort_messages", list):
        return BAG_WRITERS[container](directory, messages, name)


@cache
def encode_stream(codec, frame_count, is_error_resilient=False):
    """Return the packets of a stream with a keyframe in every 20, and the frames that they decode to."""
    frames = draw_frames(range(frame_count))
    texture = np.random.default_rng(0).integers(0, 60, (8, 64, 3), np.uint8).repeat(8, 0).repeat(8, 1)
    frames = frames - 30 + np.stack([np.roll(texture, 3 * index, 1)[:, :96] for index in range(frame_count)])
    options = CODECS[codec][1] | ({"error-resilient": "default"} if is_error_resilient else {})
    packets = bag_writers.encode_video(frames, CODECS[codec][0], **options)
    decoder = av.CodecContext.create(codec, "r")
    decoded = (frame for packet in [*map(av.Packet, packets), None] for frame in decoder.decode(packet))
    return packets, np.stack([frame.to_ndarray(format="rgb24") for frame in decoded])


def list_video_messages(codec, packets, times_ms, deliveries, has_stamps=True):
    """`deliveries` are the index and the delay in milliseconds of each video message."""
    messages = [bag_writers.build_twist(time_ms, index) for index, time_ms in enumerate(times_ms)]
    for index, delay_ms in deliveries:
        seconds, nanoseconds = divmod(round(times_ms[index] * 10**6) * has_stamps, 10**9)
        fields = {"format": codec.replace("libdav1d", "av1"), "data": packets[index]}
        fields["header"] = {"stamp": {"sec": seconds, "nanosec": nanoseconds}}
        messages.append((times_ms[index] + delay_ms, "/camera", bag_writers.COMPRESSED_IMAGE, fields))
    return sorted(messages, key=lambda message: message[0])


def compute_step_frame_counts(reader, clip):
    """Return 2 for each window whose second successor is nearer in time to one period than its first, and else 1."""
    episode_index, start = reader.locate_clip(clip.clip_index)
    episode = reader.logs.episodes[episode_index]
    times = np.append(reader.logs.read_vectors(episode, range(start, start + len(clip.actions))).times_s, np.inf)
    starts = clip.windows[:, 0]
    first, second = (np.abs(times[starts + count] - times[starts] - episode.frame_period_s) for count in (1, 2))
    return 1 + (second < first)


def read_frame_ids(path, expected_frames=None, has_rate_change=False, **options):
    """Return the ids of the frames that a site can train on. Asserts that each has its own action and its successor."""
    try:
        reader = ClipReader(open_logs(path, LogOptions(**options)), FRAME_SIZE, Step(1), 1)
    except LogError:
        return set()
    read_ids = set()
    for _, clip in reader.map_clips(reader.read_clip, range(reader.clip_count)):
        frame_ids = decode_frame_ids(clip.frames[0])
        starts, ends = frame_ids[clip.windows.T]
        frame_counts = compute_step_frame_counts(reader, clip) if has_rate_change else 1
        np.testing.assert_array_equal(ends, starts + frame_counts)
        np.testing.assert_allclose(clip.actions[clip.windows[:, 0], 0], starts + (frame_counts - 1) / 2, atol=0.49)
        if expected_frames is not None:
            np.testing.assert_array_equal(clip.frames[0], expected_frames[frame_ids])
        read_ids.update(starts.tolist(), ends.tolist())
    return read_ids


def count_corrupt_vp9_frames(directory, times_ms, deliveries, is_error_resilient, has_stamps=True, assume=()):
    """Return the number of frames that are read and differ from all frames of the complete stream."""
    packets, frames = encode_stream("vp9", 260, is_error_resilient)
    bag_writers.write_mcap(directory, list_video_messages("vp9", packets, times_ms, deliveries, has_stamps))
    try:
        logs, intact_frames = open_logs(directory, LogOptions(assume=assume)), set(map(bytes, frames))
    except LogError as error:
        if assume or not ("lost a message" in str(error) or "no_hidden_video_losses" in str(error)):
            raise
        return 0
    episodes = (logs.read_frames(episode, 0, episode.frame_count, FRAME_SIZE)[0] for episode in logs.episodes)
    return sum(bytes(frame) not in intact_frames for episode in episodes for frame in episode)


def generate_frequent_losses(seed, jitter_periods):
    """Return the times and the deliveries of a topic that changes its rate twice and loses 30% of its messages."""
    generator = np.random.default_rng(seed)
    times = np.cumsum(np.repeat([1.5, 1, 1.5], [80, 100, 80])) + jitter_periods * generator.uniform(-1, 1, 260)
    return (40 * times).tolist(), [(index, 0) for index in np.flatnonzero(generator.random(260) > 0.3)]
