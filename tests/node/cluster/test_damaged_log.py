import random
from collections import Counter

from coframe.node.etcd.write_ahead_log import encode_segment, read_log_position
from coframe.protocol.errors import IntegrityError
from tests.node.cluster.test_guard import build_entry, build_snapshot, build_state, write_segments


def test_fuzzed_log_gives_a_position_or_an_integrity_error(tmp_path):
    generator = random.Random(1)
    segment = encode_segment(
        [build_entry(2, 7), build_snapshot(4, 90), build_state(90), build_entry(4, 91, bytes(600))]
    )
    outcomes = Counter()
    for _ in range(3000):
        data = bytearray(segment + bytes(1024))
        for _ in range(generator.randint(1, 4)):
            data[generator.randrange(130)] = generator.choice([0, 0x80, 0xFF, generator.randrange(256)])
        write_segments(tmp_path, data[: generator.choice([len(data), generator.randrange(130)])])
        try:
            outcomes[type(read_log_position(tmp_path)).__name__] += 1
        except IntegrityError:
            outcomes["IntegrityError"] += 1
    assert outcomes.keys() == {"LogPosition", "NoneType", "IntegrityError"}
