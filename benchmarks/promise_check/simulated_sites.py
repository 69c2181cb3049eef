"""Runs steps while the sites of ``coframe simulate`` submit without pauses, and then downloads the pool's history."""

import json
import re
from collections.abc import Iterator
from pathlib import Path

from .access import check_readers, format_blob_target
from .formats import derive_digest
from .network import API_PORT, NamespacePool, get_host
from .pieces import list_intact_pieces
from .processes import wait_until
from .record import Record
from .scenarios import check_command
from .steps import Operation, StepRunner

WORKLOAD_DIRECTORY = Path(__file__).parent / "workloads"


class SimulatedSites(StepRunner):
    def __init__(self, pool: NamespacePool, regions: str, seed: int) -> None:
        super().__init__(pool, regions, seed)
        self.run_directory = pool.directory / "run"
        text = (WORKLOAD_DIRECTORY / "campaign.toml").read_text()
        for key, value in (("seed", seed), ("node_count", pool.node_count), ("regions", [*regions[: pool.node_count]])):
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", text)
        (pool.directory / "workload.toml").write_text(text)
        addresses = " ".join(f"--create-node={get_host(index)}:{API_PORT}" for index in self.list_nodes())
        self.run_command(f"simulate workload.toml -o pool {addresses}")
        pool.start_nodes(self.list_nodes())
        (pool.directory / "sites").mkdir()
        options = "-o run --credentials=pool/admin --processes=1 --scratch-directory=sites"
        pool.start_process("simulate", "simulate", "workload.toml", *options.split())
        wait_until(self.count_finished_rounds, "the end of round 1")

    def count_finished_rounds(self) -> int:
        output = (self.pool.directory / "simulate.log").read_text()
        if "simulate" in self.pool.processes and self.pool.processes["simulate"].poll() is not None:
            raise RuntimeError(f"coframe simulate has exited: {output[-1000:]}")
        return len(re.findall(r"(?m)^round \d+: ", output))

    def build_operations(self) -> dict[str, Operation]:
        return super().build_operations() | {"readers": self.check_site_access}

    def check_site_access(self) -> Iterator[str]:
        administrator, site = self.pool.create_administrator(), self.pool.create_administrator()
        name = self.pool.create_administrator().get_json("/v1/admin/members")[-1]["name"]
        site.set_member(name, derive_digest("simulated site key", bytes.fromhex(site.key_seed), name.encode()))
        return check_readers(site, administrator, self.count_finished_rounds(), blob_stride=7)

    def finish_campaign(self) -> Iterator[str]:
        """Write the files that ``Record.load`` reads, and replay every round."""
        yield from self.heal_faults()
        self.wait_for_round()
        self.pool.kill_processes("simulate")
        self.wait_for_recovery()
        self.download_history()
        command = f"replay --first-round {max(self.damaged_rounds, default=0) + 1}"
        yield from check_command(self.pool, command + " --allow-lost-rounds" * bool(self.rolled_back_rounds))

    def download_history(self) -> None:
        administrator, round_count = self.pool.create_administrator(), self.count_finished_rounds()
        results = administrator.get_json(f"/v1/results?start=1&limit={round_count}")
        revision_count = results[-1]["message"]["head_revision"] + 1
        history = {
            "results": results,
            "revisions": administrator.get_json(f"/v1/revisions?start=0&limit={revision_count}"),
            "trust": administrator.get_json("/v1/trust"),
        }
        campaign = {
            "regions": self.regions[: self.pool.node_count],
            "region_counts": self.region_counts,
            "rolled_back_rounds": sorted(self.rolled_back_rounds),
            "damaged_rounds": sorted(self.damaged_rounds),
            "wrong_reply_periods": self.wrong_reply_periods,
            "pieces": [
                list_intact_pieces(self.pool.pool_directory / f"node-{index}", index) for index in self.list_nodes()
            ],
        }
        (blob_directory := self.run_directory / "bundle/blobs").mkdir(parents=True)
        (self.run_directory / "bundle/manifest.json").write_text(json.dumps({"message": {"history": history}}))
        (self.run_directory / "campaign.json").write_text(json.dumps(campaign))

        def download_blob(blob: dict[str, object]) -> None:
            if not (path := blob_directory / f"{blob['round_number']:06}" / str(blob["digest"])).exists():
                index = self.generator.choice(self.list_nodes())
                status, body = administrator.send_request(format_blob_target(blob), index)
                path.parent.mkdir(exist_ok=True)
                path.write_bytes(body if status == 200 else b"")

        for result in results:
            download_blob(result["message"]["report"])
        record = Record.load(self.run_directory, {})
        for number in record.reports:
            for blob in record.list_round_blobs(number):
                download_blob(blob)
