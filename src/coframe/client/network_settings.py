"""The ``[network]`` table of ``site.toml``, which applies to every command that uses the directory's credentials."""

import urllib.request
from typing import Annotated
from urllib.parse import unquote, urlsplit

import msgspec

from coframe.client.connection import ClientOptions
from coframe.client.link import Link
from coframe.client.no_proxy import is_exempt_from_proxy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.members import PoolIdentity

SETTINGS_FILE_NAME = "site.toml"
LOOPBACK_HOSTS = "localhost,127.0.0.1,::1"  # A proxy from the environment would reach its own machine instead.

PositiveNumber = Annotated[float, msgspec.Meta(gt=0, le=1e9)]


class NetworkSettings(msgspec.Struct, frozen=True):
    proxy: str | None = None  # None follows HTTPS_PROXY, HTTP_PROXY and NO_PROXY; "" connects directly.
    upload_mbit_s: PositiveNumber | None = None
    download_mbit_s: PositiveNumber | None = None


def build_client_options(
    network: NetworkSettings, identity: PoolIdentity, retry_timeout_s: float | None
) -> ClientOptions:
    link = Link(network.upload_mbit_s, network.download_mbit_s)
    proxy, no_proxy = network.proxy, ""
    if proxy is None:
        variables = urllib.request.getproxies()
        proxy, no_proxy = variables.get(urlsplit(identity.node_urls[0]).scheme), variables.get("no", "").strip()
        no_proxy = no_proxy if no_proxy == "*" else f"{no_proxy},{LOOPBACK_HOSTS}"
    if not proxy:
        return ClientOptions(retry_timeout_s, None, link)
    proxy = proxy if "://" in proxy else f"http://{proxy}"
    try:
        _check_proxy_url(proxy, identity)
    except ConfigError:
        if not all(is_exempt_from_proxy(url, no_proxy) for url in identity.node_urls):
            raise
        proxy = None  # It serves other programs, such as those that speak SOCKS.
    return ClientOptions(retry_timeout_s, proxy, link, no_proxy=no_proxy)


def _check_proxy_url(proxy: str, identity: PoolIdentity) -> None:
    """The messages omit the URL, which may hold a password."""
    try:
        url = urlsplit(proxy)
        is_valid = bool(url.hostname) and url.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ConfigError("the proxy URL has an invalid host or port; percent-encode any / ? or # in its password")
    if url.scheme not in ("http", "https"):
        raise ConfigError(f"the proxy URL has scheme {url.scheme!r}, expected 'http' or 'https'")
    if identity.ca_certificate is not None and url.scheme == "https":
        # aiohttp would verify the proxy's certificate against the pool's CA.
        raise ConfigError("the proxy URL has scheme 'https', expected 'http'; the tunnel to the nodes has its own TLS")
    user_info = unquote(url.netloc.rpartition("@")[0], errors="ignore")
    if "\\" in url.netloc or ":" in unquote(url.username or "") or any(ord(character) > 255 for character in user_info):
        raise ConfigError(
            "the proxy URL has an invalid user name or password, expected only Latin-1 characters, no colon in the "
            "name, and %5C for a backslash"
        )
