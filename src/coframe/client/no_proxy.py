"""Matches a node's URL against a ``NO_PROXY`` list, by the rules in curl's manual. No host name is resolved."""

import ipaddress
import re
from urllib.parse import urlsplit


def is_exempt_from_proxy(url: str, no_proxy: str) -> bool:
    """``no_proxy`` is ``*``, or lists domains, IP addresses and CIDR ranges. ``HOST:PORT`` matches too."""
    node, entries = urlsplit(url), re.findall(r"[^,\s]+", no_proxy.lower())
    if entries == ["*"] or node.netloc.lower() in entries:
        return True
    host = (node.hostname or "").removesuffix(".")
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return any(f".{host}".endswith(f".{entry.removeprefix('.').removesuffix('.')}") for entry in entries)
    return any(_is_in_network(address, entry) for entry in entries)


def _is_in_network(address: ipaddress.IPv4Address | ipaddress.IPv6Address, entry: str) -> bool:
    try:
        return address in ipaddress.ip_network(entry, strict=False)
    except ValueError:
        return False
