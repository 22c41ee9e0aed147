"""A cluster with several shards and members."""
import subprocess

from library.checks import wait_until
from library.recovery import RecoveryCluster


class ShardedCluster(RecoveryCluster):
    def get_member_address(self, index: int) -> str:
        return f"127.0.0.1:{self.base_port + 200 + 20 * index}"

    def define_member(self, name: str, index: int, flags: tuple[str, ...] = ()) -> str:
        port = self.base_port + 200 + 20 * index
        return self.define_node("metadata", name, port, port + 19, ["--data-dir", self.get_data_directory(f"{name}-{index}"), *flags])

    def create_sharded_nodes(self, shard_count: int, member_count: int = 3, storage_count: int = 12) -> None:
        base = self.base_port
        self.run_command("init", "--credentials", self.credentials, "--expected-videos", str(2_500_000 * shard_count), "--metadata", ",".join(f"m{index}={self.get_member_address(index)}" for index in range(member_count)))
        self.token = [line for line in open(self.credentials + "/api-tokens").read().splitlines() if line and line[0] != "#"][0].strip()
        for index in range(member_count):
            self.members.append(self.define_member(f"m{index}", index))
            self.run_command("catalog", "init", "--credentials", self.credentials, "--name", f"m{index}", "--data-dir", self.get_data_directory(f"m{index}-{index}"))
        self.controllers.append(self.define_node("controller", "c0", base + 20, base + 21, []))
        self.gateways.append(self.define_node("gateway", "g0", base + 26, base + 27, ["--spool-dir", self.get_data_directory("g0"), "--memory-bytes", "1GiB", "--cache-bytes", "0"]))
        for _ in range(storage_count):
            self.define_storage_node()
        self.start_nodes(self.members)
        self.start_nodes(self.storage_nodes + self.controllers)
        self.start_nodes(self.gateways)
        assert wait_until(lambda: self.get_status().get("storage", {}).get("up_count") == storage_count, 30), "storage nodes are not up after 30 s"

    def get_catalog_status(self) -> str:
        result = subprocess.run([self.binary, "catalog", "status", "--credentials", self.credentials], capture_output=True, text=True, timeout=60)
        return result.stdout + result.stderr
