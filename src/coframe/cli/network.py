"""The network settings of a command that uses a member's directory."""

from pathlib import Path

from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings
from coframe.protocol.config_files import convert_config, read_toml
from coframe.site.work_directory import MANIFEST_COPY_FILE_NAME, MANIFEST_FILE_NAME


def load_network_settings(directory: Path) -> NetworkSettings:
    """Without ``site.toml``, return the manifest's, or else the defaults. The file's other tables are not validated."""
    path = directory / SETTINGS_FILE_NAME
    table = read_toml(path) if path.exists() else {}
    if not table and any((directory / name).exists() for name in (MANIFEST_FILE_NAME, MANIFEST_COPY_FILE_NAME)):
        from coframe.site.declaration import load_settings  # It imports the log readers.

        return load_settings(directory).network
    return convert_config(table.get("network", {}), NetworkSettings, f"{path}, table [network]")
