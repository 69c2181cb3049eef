"""Write one list of timed messages in each ROS container. A message is (time in ms, topic, type, fields)."""

import base64
import json
import sqlite3
from contextlib import closing
from fractions import Fraction
from functools import cache, partial

import av
from mcap.writer import CompressionType, IndexType, Writer
from mcap_ros2._dynamic import serialize_dynamic
from rosbags import rosbag1, rosbag2
from rosbags.typesys import Stores, get_typestore

START_TIME_NS = 1_700_000_000 * 10**9
IMAGE, COMPRESSED_IMAGE = "sensor_msgs/msg/Image", "sensor_msgs/msg/CompressedImage"
JOINT_STATE, TWIST = "sensor_msgs/msg/JointState", "geometry_msgs/msg/Twist"
_ROS1, _ROS2 = get_typestore(Stores.ROS1_NOETIC), get_typestore(Stores.ROS2_JAZZY)


def build_raw_image(pixels, encoding="rgb8", **fields):
    height, width = pixels.shape[:2]
    layout = {"height": height, "width": width, "encoding": encoding, "step": pixels[0].nbytes}
    return layout | {"data": pixels.tobytes()} | fields


def list_images(frames, topic="/camera/image_raw", period_ms=100, start_ms=0):
    return [(start_ms + index * period_ms, topic, IMAGE, build_raw_image(frame)) for index, frame in enumerate(frames)]


def build_twist(time_ms, speed, topic="/cmd_vel"):
    fields = {"linear": {"x": float(speed), "y": 0.0, "z": 0.0}, "angular": {"x": 0.0, "y": 0.0, "z": 0.25}}
    return time_ms, topic, TWIST, fields


def build_joint_state(time_ms, positions, topic="/joint_states", **fields):
    return (
        time_ms,
        topic,
        JOINT_STATE,
        {"name": list(positions), "position": list(map(float, positions.values())), **fields},
    )


def encode_video(frames, encoder_name="libx264", **options):
    encoder = av.CodecContext.create(encoder_name, "w")
    encoder.height, encoder.width = frames.shape[1:3]
    encoder.pix_fmt, encoder.time_base, encoder.thread_count, encoder.options = "yuv420p", Fraction(1, 10), 1, options
    inputs = [*(av.VideoFrame.from_ndarray(frame, "rgb24") for frame in frames), None]
    return [bytes(packet) for frame in inputs for packet in encoder.encode(frame)]


@cache
def _get_definition(type_name):
    return _ROS2.generate_msgdef(type_name, ros_version=2)[0]


@cache
def _get_cdr_encoder(type_name):
    return serialize_dynamic(type_name, _get_definition(type_name))[type_name]


def _encode_cdr(type_name, fields):
    return _get_cdr_encoder(type_name)(fields)


def _encode_json(_type_name, fields):
    return json.dumps(fields, default=lambda data: base64.b64encode(data).decode()).encode()


def _write_messages(messages, add_channel, add_message, encode=_encode_cdr):
    get_channel = cache(add_channel)
    for time_ms, topic, type_name, fields in messages:
        add_message(get_channel(topic, type_name), START_TIME_NS + round(time_ms * 10**6), encode(type_name, fields))


def _sort_messages(messages):
    return sorted(messages, key=lambda message: message[0])


def write_mcap(directory, messages, name="run_0", encoding="cdr", order_messages=_sort_messages, **options):
    def add_channel(topic, type_name):
        definition = ("ros2msg", _get_definition(type_name).encode()) if encoding == "cdr" else ("jsonschema", b"{}")
        return writer.register_channel(topic, encoding, writer.register_schema(type_name, *definition))

    def add_message(channel, time, data):
        writer.add_message(channel, time, data, time)

    directory.mkdir(parents=True, exist_ok=True)
    with (path := directory / f"{name}.mcap").open("wb") as file:
        writer = Writer(file, **{"chunk_size": 20_000} | options)
        writer.start()
        encode = _encode_cdr if encoding == "cdr" else _encode_json
        _write_messages(order_messages(messages), add_channel, add_message, encode)
        writer.finish()
    return path


def write_humble_sqlite(directory, messages, name="run_0"):
    """The schema of ROS 2 Humble has no message definitions."""

    def add_channel(topic, type_name):
        return database.execute("INSERT INTO topics VALUES (NULL, ?, ?, 'cdr', '')", (topic, type_name)).lastrowid

    def add_message(*row):
        database.execute("INSERT INTO messages VALUES (NULL, ?, ?, ?)", row)

    directory.mkdir(parents=True, exist_ok=True)
    with closing(sqlite3.connect(path := directory / f"{name}.db3")) as database, database:
        database.execute("CREATE TABLE topics(id INTEGER PRIMARY KEY, name, type, serialization_format, qos)")
        database.execute("CREATE TABLE messages(id INTEGER PRIMARY KEY, topic_id, timestamp, data)")
        _write_messages(_sort_messages(messages), add_channel, add_message)
    return path


def write_rosbag2(directory, messages, storage, compression="NONE"):
    writer = rosbag2.Writer(directory / "run", version=9, storage_plugin=rosbag2.StoragePlugin[storage])
    writer.set_compression(rosbag2.CompressionMode[compression], rosbag2.CompressionFormat.ZSTD)
    with writer:
        _write_messages(_sort_messages(messages), partial(writer.add_connection, typestore=_ROS2), writer.write)


def write_rosbag1(directory, messages, name="run_0", compression=None):
    def encode_ros1(type_name, fields):
        return _ROS2.cdr_to_ros1(_encode_cdr(type_name, fields), type_name)

    writer = rosbag1.Writer(path := directory / f"{name}.bag")
    if compression:
        writer.set_compression(rosbag1.Writer.CompressionFormat[compression])
    with writer:
        add_channel = partial(writer.add_connection, typestore=_ROS1)
        _write_messages(_sort_messages(messages), add_channel, writer.write, encode_ros1)
    return path


def write_split_bag(directory, messages, write_file=write_mcap, messages_per_file=11):
    messages = _sort_messages(messages)
    for index, start in enumerate(range(0, len(messages), messages_per_file)):
        write_file(directory, messages[start : start + messages_per_file], f"run_{index}")


CONTAINERS = {
    "mcap": write_mcap,
    "mcap-lz4": partial(write_mcap, compression=CompressionType.LZ4),
    "mcap-json": partial(write_mcap, encoding="json"),
    "mcap-unchunked": partial(write_mcap, use_chunking=False),
    "mcap-unindexed": partial(write_mcap, index_types=IndexType.NONE),
    "mcap-without-message-indexes": partial(write_mcap, index_types=IndexType.CHUNK),
    "mcap-out-of-order": partial(write_mcap, order_messages=lambda messages: messages[::2] + messages[1::2]),
    "mcap-split": write_split_bag,
    "sqlite-humble": write_humble_sqlite,
    "sqlite-split": partial(write_split_bag, write_file=write_humble_sqlite),
    "rosbag1": write_rosbag1,
    "rosbag1-bz2": partial(write_rosbag1, compression="BZ2"),
    "rosbag1-lz4": partial(write_rosbag1, compression="LZ4"),
    "rosbag1-split": partial(write_split_bag, write_file=write_rosbag1),
} | {
    f"rosbag2-{storage}-{compression}".lower(): partial(write_rosbag2, storage=storage, compression=compression)
    for storage in ("SQLITE3", "MCAP")
    for compression in ("NONE", "FILE", "MESSAGE")
}
