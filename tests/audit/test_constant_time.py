import subprocess
from pathlib import Path

NATIVE_DIRECTORY = Path(__file__).parents[2] / "src/coframe/audit/native"


def test_addresses_and_branches_of_the_portable_aes_do_not_depend_on_the_seeds(tmp_path: Path) -> None:
    compiler = ["cc", "-O3", "-std=gnu11", "-fwrapv", f"-I{NATIVE_DIRECTORY}"]
    instrumentation = ["-fsanitize=kernel-address", "-fsanitize-coverage=trace-pc"]
    object_path, program_path = tmp_path / "aes.o", tmp_path / "trace"
    subprocess.run([*compiler, *instrumentation, "-c", NATIVE_DIRECTORY / "aes.c", "-o", object_path], check=True)
    driver_path = Path(__file__).with_name("aes_access_trace.c")
    subprocess.run([*compiler, driver_path, object_path, "-o", program_path], check=True)
    traces = subprocess.check_output([program_path], text=True).splitlines()
    assert int(traces[0].split()[0]) > 100  # The hooks ran.
    assert traces == [traces[0]] * 8
