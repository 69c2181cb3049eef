"""Write small logs in each format. A frame's content and its action both encode (episode, frame index)."""

import base64
import io
import json

import av
import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
from mcap.writer import Writer as McapWriter
from mcap_ros2.writer import Writer as Ros2Writer
from PIL import Image

LENGTHS = (70, 9, 20)
FPS = 20
CAMERA = "observation.images.top"
_HEADER_DEFINITION = """
================================================================================
MSG: std_msgs/Header
builtin_interfaces/Time stamp
string frame_id
================================================================================
MSG: builtin_interfaces/Time
int32 sec
uint32 nanosec
"""
_ROS_DEFINITIONS = {
    "Image": "uint32 height\nuint32 width\nstring encoding\nuint8 is_bigendian\nuint32 step\nuint8[] data",
    "CompressedImage": "string format\nuint8[] data",
    "JointState": "string[] name\nfloat64[] position\nfloat64[] velocity\nfloat64[] effort",
}


def create_frames(episode, length):
    """The left half has the frame index in red and the episode in green. The right half is blue."""
    frames = np.zeros((length, 32, 64, 3), np.uint8)
    frames[:, :, :32, 0] = (20 + 23 * np.arange(length) % 210)[:, None, None]
    frames[:, :, :32, 1] = 30 + 60 * episode % 200
    frames[:, :, 32:, 2] = 200
    return frames


def create_actions(episode, length):
    return np.stack([np.full(length, episode), np.arange(length), np.ones(length)], axis=1).astype(np.float32)


def encode_image(frame, image_format):
    buffer = io.BytesIO()
    Image.fromarray(np.ascontiguousarray(frame)).save(buffer, image_format, quality=95)
    return buffer.getvalue()


def write_random_logs(path, episode_count, frame_count=30, seed=0):
    """Write a robomimic file in which no two frames are equal."""
    generator = np.random.default_rng(seed)
    path.parent.mkdir(parents=True, exist_ok=True)
    with h5py.File(path, "w") as file:
        for index in range(episode_count):
            file[f"data/demo_{index}/obs/top_image"] = generator.integers(0, 256, (frame_count, 4, 4, 3), np.uint8)
            file[f"data/demo_{index}/actions"] = generator.uniform(-1, 1, (frame_count, 3))


def _write_video(path, frames):
    path.parent.mkdir(parents=True, exist_ok=True)
    with av.open(str(path), "w") as container:
        stream = container.add_stream("libx264", FPS, options={"g": "12", "bf": "2", "crf": "4", "threads": "1"})
        stream.codec_context.height, stream.codec_context.width = frames.shape[1:3]
        for frame in frames:
            container.mux(stream.encode(av.VideoFrame.from_ndarray(frame, format="rgb24")))
        container.mux(stream.encode())


def _write_table(path, table):
    path.parent.mkdir(parents=True, exist_ok=True)
    parquet.write_table(table, path, row_group_size=32)


def _create_table(episode, length, has_images):
    columns = {
        "action": pa.array(create_actions(episode, length).tolist(), pa.list_(pa.float32(), 3)),
        "timestamp": np.arange(length, dtype=np.float32) / FPS,
        "frame_index": np.arange(length),
        "episode_index": np.full(length, episode),
    }
    if has_images:
        columns[CAMERA] = [
            {"bytes": encode_image(frame, "PNG"), "path": ""} for frame in create_frames(episode, length)
        ]
    return pa.table(columns)


def _write_info(root, version, data_path, video_path):
    features = {
        "action": {"dtype": "float32", "shape": [3]},
        "observation.state": {"dtype": "float32", "shape": [5]},
        "timestamp": {"dtype": "float32", "shape": [1]},
        CAMERA: {"dtype": "video" if video_path else "image", "shape": [32, 64, 3], "info": {"video.codec": "av1"}},
    }
    info = {"codebase_version": version, "fps": FPS, "chunks_size": 2, "features": features}
    (root / "meta").mkdir(parents=True, exist_ok=True)
    (root / "meta/info.json").write_text(json.dumps(info | {"data_path": data_path, "video_path": video_path}))


def write_lerobot_v2(root, lengths=LENGTHS, has_images=False):
    data_path = "data/chunk-{episode_chunk:03d}/episode_{episode_index:06d}.parquet"
    video_path = "videos/chunk-{episode_chunk:03d}/{video_key}/episode_{episode_index:06d}.mp4"
    _write_info(root, "v2.1", data_path, None if has_images else video_path)
    rows = [json.dumps({"episode_index": episode, "length": length}) for episode, length in enumerate(lengths)]
    (root / "meta/episodes.jsonl").write_text("\n".join(rows) + "\n\n")
    for episode, length in enumerate(lengths):
        fields = {"episode_chunk": episode // 2, "episode_index": episode, "video_key": CAMERA}
        _write_table(root / data_path.format(**fields), _create_table(episode, length, has_images))
        if not has_images:
            _write_video(root / video_path.format(**fields), create_frames(episode, length))


def write_lerobot_v3(root, lengths=LENGTHS):
    """All episodes share one data file. The first two share one video."""
    suffix = "chunk-{chunk_index:03d}/file-{file_index:03d}"
    _write_info(root, "v3.0", f"data/{suffix}.parquet", f"videos/{{video_key}}/{suffix}.mp4")
    tables = [_create_table(episode, length, False) for episode, length in enumerate(lengths)]
    _write_table(root / "data/chunk-000/file-000.parquet", pa.concat_tables(tables))
    frames = [create_frames(episode, length) for episode, length in enumerate(lengths)]
    for index, part in enumerate((frames[:2], frames[2:])):
        _write_video(root / f"videos/{CAMERA}/chunk-000/file-{index:03d}.mp4", np.concatenate(part))
    rows = [
        {
            "episode_index": episode,
            "length": length,
            "dataset_from_index": sum(lengths[:episode]),
            "dataset_to_index": sum(lengths[: episode + 1]),
            "data/chunk_index": 0,
            "data/file_index": 0,
            f"videos/{CAMERA}/chunk_index": 0,
            f"videos/{CAMERA}/file_index": int(episode >= 2),
            f"videos/{CAMERA}/from_timestamp": sum(lengths[2 * (episode >= 2) : episode]) / FPS,
        }
        for episode, length in enumerate(lengths)
    ]
    _write_table(root / "meta/episodes/chunk-000/file-000.parquet", pa.Table.from_pylist(rows))


def write_robomimic(root, lengths=LENGTHS, cameras=("agentview_image",)):
    with h5py.File(root / "demo.hdf5", "w") as file:
        for episode, length in enumerate(lengths):
            group = file.create_group(f"data/demo_{episode}")
            group["actions"], group["obs/robot0_eef_pos"] = create_actions(episode, length), np.zeros((length, 3))
            for camera in cameras:
                group[f"obs/{camera}"] = create_frames(episode, length)


def write_aloha(root, lengths=LENGTHS, is_compressed=False):
    for episode, length in enumerate(lengths):
        with h5py.File(root / f"episode_{episode}.hdf5", "w") as file:
            images = create_frames(episode, length)
            if is_compressed:
                encoded = [encode_image(frame[..., ::-1], "JPEG") for frame in images]  # As cv2.imencode does.
                images = np.array([list(data.ljust(max(map(len, encoded)) + 7, b"\0")) for data in encoded], np.uint8)
            file.attrs["compress"] = is_compressed
            file["observations/images/cam_high"], file["observations/qpos"] = images, np.zeros((length, 14))
            file["action"] = create_actions(episode, length)


def _list_messages(lengths):
    """Yield (time, frame, action). A pause of one minute separates episodes."""
    for episode, length in enumerate(lengths):
        for index, pair in enumerate(zip(create_frames(episode, length), create_actions(episode, length), strict=True)):
            yield 1_700_000_000 * 10**9 + episode * 60 * 10**9 + index * 10**9 // FPS, *pair


def write_ros2_mcap(root, lengths=LENGTHS, is_compressed=False, topics=("/command",)):
    """Each action is logged with its frame, and again halfway to the next frame."""
    with (root / "bag_0.mcap").open("wb") as file:
        writer = Ros2Writer(file, chunk_size=20_000)
        schemas = {
            name: writer.register_msgdef(
                f"sensor_msgs/msg/{name}", f"std_msgs/Header header\n{text}{_HEADER_DEFINITION}"
            )
            for name, text in _ROS_DEFINITIONS.items()
        }
        for time, frame, action in _list_messages(lengths):
            if is_compressed:
                image = {"format": "jpeg", "data": encode_image(frame, "JPEG")}
            else:
                rows = np.pad(frame[..., ::-1].reshape(32, -1), ((0, 0), (0, 4)))
                image = {"height": 32, "width": 64, "encoding": "bgr8", "step": 196, "data": rows.tobytes()}
            writer.write_message("/camera/image", schemas["CompressedImage" if is_compressed else "Image"], image, time)
            for topic in topics:
                for delay_ms in (0, 25):
                    message = {"header": {"stamp": {"sec": 5}}, "name": ["a", "b", "c"], "position": action.tolist()}
                    writer.write_message(topic, schemas["JointState"], message, time + delay_ms * 10**6)
        writer.finish()


def write_json_mcap(root, lengths=LENGTHS, use_chunking=True):
    with (root / "log.mcap").open("wb") as file:
        writer = McapWriter(file, use_chunking=use_chunking)
        writer.start()
        schema = writer.register_schema("foxglove.CompressedImage", "jsonschema", b"{}")
        camera, command = writer.register_channel("camera", "json", schema), writer.register_channel("drive", "json", 0)
        for time, frame, action in _list_messages(lengths):
            image = {"format": "png", "data": base64.b64encode(encode_image(frame, "PNG")).decode()}
            writer.add_message(command, time, json.dumps({"values": action.tolist()}).encode(), time)
            writer.add_message(camera, time, json.dumps(image).encode(), time)
        writer.finish()


def write_lerobot_episodes(root, episodes, names=None, fps=FPS, has_frame_index=True):
    """Write episodes that are dicts from a key to frames or to vectors. `names` maps a key to its declared names."""
    features = {
        key: {
            "dtype": "image" if array.ndim == 4 else "float64",
            "shape": array.shape[1:],
            "names": (names or {}).get(key),
        }
        for key, array in episodes[0].items()
    }
    data_path, rows = "data/chunk-000/episode_{episode_index:06d}.parquet", []
    for index, episode in enumerate(episodes):
        frame_indices = np.arange(len(next(iter(episode.values()))))
        columns = {"episode_index": np.full_like(frame_indices, index), "timestamp": frame_indices / fps}
        columns |= {"frame_index": frame_indices} if has_frame_index else {}
        for key, array in episode.items():
            columns[key] = (
                [{"bytes": encode_image(item, "PNG")} for item in array] if array.ndim == 4 else array.tolist()
            )
        _write_table(root / data_path.format(episode_index=index), pa.table(columns))
        rows.append(json.dumps({"episode_index": index, "length": len(frame_indices)}))
    (root / "meta").mkdir()
    info = {"codebase_version": "v2.1", "fps": fps, "data_path": data_path, "features": features}
    (root / "meta/info.json").write_text(json.dumps(info))
    (root / "meta/episodes.jsonl").write_text("\n".join(rows))
    return root
