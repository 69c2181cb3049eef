"""Renders the chart with the real ``helm``, and runs the pods' commands and probes as local processes."""

import asyncio
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import aiohttp
import pytest
from ruamel.yaml import YAML

from coframe.admin.ports import allocate_loopback_address
from coframe.concurrency.processes import build_parent_death_hook
from coframe.protocol.releases import RELEASE
from coframe.site.state import read_history
from tests.release.test_replicated_upgrade import write_logs
from tests.support.commands import invoke_command
from tests.support.waiting import wait_until

ROOT = Path(__file__).parents[2]
CHART = ROOT / "deploy/helm"
MANUAL = (ROOT / "docs/containers.md").read_text()
ROUND_TIMEOUT_S = 300

pytestmark = pytest.mark.skipif(shutil.which("helm") is None, reason="helm is not on PATH")


def run_template(*arguments: str) -> subprocess.CompletedProcess:
    command = ["helm", "template", "--kube-version=1.34.0", *arguments]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True)


def render_documented_release(name: str, *settings: str) -> dict[tuple[str, str], dict]:
    """Return the objects of the manual's ``helm install NAME``, by kind and name."""
    (arguments,) = re.findall(rf"^helm install ({name} .*)", MANUAL, re.MULTILINE)
    result = run_template(*shlex.split(arguments), *(f"--set={setting}" for setting in settings))
    assert result.returncode == 0, result.stderr
    return {(item["kind"], item["metadata"]["name"]): item for item in YAML(typ="safe").load_all(result.stdout)}


def select_pod_indices(selector: dict, pods: list[dict]) -> list[int]:
    expressions = selector.get("matchExpressions", [])
    assert all(item["operator"] == "In" for item in expressions)
    return [
        index
        for index, labels in enumerate(pod["metadata"]["labels"] for pod in pods)
        if selector["matchLabels"].items() <= labels.items()
        and all(labels[item["key"]] in item["values"] for item in expressions)
    ]


class LocalPod:
    """``directory`` stands for the root of the containers' file system."""

    def __init__(self, stateful_set: dict, directory: Path, stack: ExitStack) -> None:
        specification = stateful_set["spec"]["template"]["spec"]
        (self.init_container,), (self.container,) = specification["initContainers"], specification["containers"]
        self.directory, self._stack = directory, stack
        self.working_directory = directory / self.container["workingDir"].lstrip("/")
        self.working_directory.mkdir(parents=True)

    def start_container(self, container: dict) -> subprocess.Popen:
        arguments = [*container["command"], *container.get("args", ())]
        for path in (mount["mountPath"] for mount in container["volumeMounts"] if mount.get("readOnly")):
            arguments = [re.sub(rf"(^|=){path}", rf"\g<1>{self.directory}{path}", item) for item in arguments]
        environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        process = subprocess.Popen(
            arguments, cwd=self.working_directory, env=environment, preexec_fn=build_parent_death_hook()
        )
        self._stack.callback(process.wait)
        self._stack.callback(process.terminate)
        return process

    async def is_ready(self) -> bool:
        probe = self.container["readinessProbe"]["httpGet"]
        (port,) = (item["containerPort"] for item in self.container["ports"] if item["name"] == probe["port"])
        url = f"{probe.get('scheme', 'HTTP').lower()}://127.0.0.1:{port}{probe['path']}"
        try:
            async with aiohttp.ClientSession() as session, session.get(url, ssl=False) as response:  # As a kubelet.
                return response.ok
        except aiohttp.ClientError:
            return False


def test_each_node_of_a_region_has_a_service_with_its_five_ports():
    objects = render_documented_release("east")
    nodes, budget = objects["StatefulSet", "east-node"]["spec"], objects["PodDisruptionBudget", "east-node"]["spec"]
    assert (nodes["ordinals"]["start"], nodes["replicas"]) == (2, 2)
    assert select_pod_indices(budget["selector"], [nodes["template"]]) == [0]
    ports = {item["name"]: item["containerPort"] for item in nodes["template"]["spec"]["containers"][0]["ports"]}
    assert sorted(ports.values()) == list(range(7400, 7405))
    assert [name for kind, name in objects if kind == "Service"] == ["east-node-2", "east-node-3"]
    for name in ("east-node-2", "east-node-3"):
        service = objects["Service", name]["spec"]
        assert list(service["selector"].values()) == [name]
        assert {item["targetPort"]: item["port"] for item in service["ports"]} == ports
    assert YAML(typ="safe").load(CHART / "Chart.yaml")["appVersion"] == RELEASE


def test_nodes_0_and_3_of_one_region_avoid_each_others_machine_and_share_one_budget():
    def render_release(name: str, index: int, *settings: str) -> list[dict]:
        values = ",".join(("image=x,nodes.count=1", f"nodes.firstIndex={index}", *settings))
        return list(YAML(typ="safe").load_all(run_template(name, str(CHART), f"--set={values}").stdout))

    objects = [item for index in (0, 3) for item in render_release(f"eu-{index}", index, "nodes.releases={eu-0,eu-3}")]
    objects += render_release("other-pool", 0)
    pods = [item["spec"]["template"] for item in objects if item["kind"] == "StatefulSet"]
    budgets = [item["spec"]["selector"] for item in objects if item["kind"] == "PodDisruptionBudget"]
    rules = [
        pod["spec"]["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"] for pod in pods
    ]
    assert [select_pod_indices(rule["labelSelector"], pods) for (rule,) in rules] == [[0, 1], [0, 1], [2]]
    assert [select_pod_indices(selector, pods) for selector in budgets] == [[0, 1], [2]]


def test_update_restarts_no_node_while_another_is_down():
    """Under ``Parallel``, a rolling update waits only for the pods with higher ordinals."""
    nodes = render_documented_release("east")["StatefulSet", "east-node"]["spec"]
    assert nodes["podManagementPolicy"] != "Parallel" or nodes.get("updateStrategy") == {"type": "OnDelete"}


@pytest.mark.parametrize(
    ("settings", "expected_message"),
    [
        ("image=x", "set nodes.count or site.enabled"),
        ("nodes.count=1", "set image"),
        ("image=x,nodes.count=8", "count"),
        ("image=x,nodes.count=1,nodes.releases={other}", "nodes.releases must include this release"),
        ("image=x,nodes.cuont=1", "cuont"),
        ("image=x,site.enabled=true,site.invitationSecret=x", "set site.logClaims or site.logUrls"),
        ("image=x,site.enabled=true,site.logClaims={x}", "set site.invitationSecret"),
    ],
)
def test_wrong_value_is_named(settings, expected_message):
    result = run_template(str(CHART), f"--set={settings}")
    assert result.returncode == 1 and expected_message in result.stderr


async def test_rendered_nodes_and_site_publish_a_round(tmp_path):
    pool_directory, ports = tmp_path / "pool", [allocate_loopback_address().api_port for _ in range(4)]
    (tmp_path / "pool.toml").write_text("[rounds]\nquorum = 1\n[recipe]\nlocal_steps = 200\n")
    hosts = [f"--host=127.0.0.1:{port}" for port in ports[:3]]
    invoke_command("pool", "init", pool_directory, "--config", tmp_path / "pool.toml", *hosts)
    (install_command,) = re.findall(r"^tar -cC pool/node-2 \. \| kubectl exec .* -c install -- (.*)", MANUAL, re.M)
    with ExitStack() as stack:
        pods = []
        for index, port in enumerate(ports[:3]):
            objects = render_documented_release("east", f"nodes.port={port}")
            pods.append(pod := LocalPod(objects["StatefulSet", "east-node"], tmp_path / f"pod-{index}", stack))
            installer = pod.start_container(pod.init_container)
            script = f"tar -cC {pool_directory}/node-{index} . | {install_command}"
            subprocess.run(script, shell=True, cwd=pod.working_directory, check=True)
            assert installer.wait() == 0
            pod.start_container(pod.container)

        settings = f"site.metricsPort={ports[3]}", "site.joinArguments={--min-transition-count=0}"
        site_set = render_documented_release("north", *settings)["StatefulSet", "north-site"]
        site = LocalPod(site_set, tmp_path / "site-pod", stack)
        for name in ("invitation", "logs/logs"):
            (site.directory / name).mkdir(parents=True)
        write_logs(site.directory / "logs/logs/north.hdf5", 100)
        options = "-c", pool_directory / "admin", "--json", "--output-directory", tmp_path / "invitations"
        (entry,) = json.loads(await asyncio.to_thread(invoke_command, "pool", "enroll", "north", *options))
        invitation_path = Path(entry["invitation"]).rename(site.directory / "invitation/invitation.json")
        assert site.start_container(site.init_container).wait() == 0
        (site.working_directory / "joined").unlink()  # As if the pod had ended just before it wrote this file.
        assert site.start_container(site.init_container).wait() == 0
        invitation_path.unlink()
        assert site.start_container(site.init_container).wait() == 0
        site.start_container(site.container)

        async def has_finished_round() -> bool:
            return bool(read_history(site.working_directory / "site").entries)

        await wait_until(has_finished_round, ROUND_TIMEOUT_S)
        assert read_history(site.working_directory / "site").entries[0].revision == 1
        for pod in (*pods, site):
            await wait_until(pod.is_ready)
