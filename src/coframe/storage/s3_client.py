"""What the archive and the logs need besides obstore: the client's options, its errors, and a listing of any key."""

import os
import re
import ssl
import urllib.request
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, unquote_plus, urlencode
from xml.etree import ElementTree

if TYPE_CHECKING:
    from obstore.store import S3Store

_URL_LIFETIME = timedelta(minutes=15)  # The clock skew that S3 allows any other request.
_TRUE_VALUES = ("1", "on", "true", "y", "yes")


def build_client_options(timeout: timedelta) -> Any:
    """Raises ValueError for an unreadable AWS_CA_BUNDLE, a standard variable that obstore ignores."""
    options: dict[str, Any] = {"allow_http": True, "connect_timeout": "5s", "timeout": timeout}
    if path := os.environ.get("AWS_CA_BUNDLE"):
        try:
            options["root_certificate"] = Path(path).read_bytes()
        except OSError as error:
            raise ValueError(f"AWS_CA_BUNDLE is {path}, which cannot be read: {error.strerror}") from error
    return options


def summarize_error(error: BaseException) -> str:
    """obstore appends the body of the reply and a multi-line dump of the Rust error, which alone has a TLS failure."""
    summary = re.split(r"\n|:? ?<\?xml", text := str(error))[0]
    if cause := re.search(r"InvalidCertificate\(\s*(\w+)", text):
        return f"{summary} (invalid TLS certificate: {cause[1]}; AWS_CA_BUNDLE names a private certificate authority)"
    return summary + (f" ({code[1]})" if (code := re.search(r"<Code>(\w+)</Code>", text)) else "")


def is_enabled(value: object) -> bool:
    """Parse a Boolean setting as obstore does."""
    return str(value).lower() in _TRUE_VALUES


def is_valid_key(key: str) -> bool:
    """Whether obstore can request `key`. S3 also stores empty parts, `.`, `..` and control characters."""
    return not re.search(r"[\0-\x1f\x7f]", key) and {"", ".", ".."}.isdisjoint(key.split("/"))


def is_invalid_key_error(error: BaseException) -> bool:
    """Whether obstore discarded a page of a listing, because one of its keys is not `is_valid_key`."""
    return type(error).__name__ == "InvalidPathError"


def _build_listing_url(store: "S3Store", query: dict[str, str]) -> str:
    """obstore does not reveal the credentials that it obtains, but it signs any query that is part of its endpoint."""
    import obstore
    from obstore.store import S3Store

    def sign_root(**changes: Any) -> str:
        config: Any = dict(store.config) | changes
        return obstore.sign(S3Store(config=config, client_options=store.client_options), "GET", "", _URL_LIFETIME)

    # With static keys, signing sends no request.
    bucket_url = sign_root(access_key_id="unused", secret_access_key="unused", skip_signature=False).partition("?")[0]
    url = f"{bucket_url}?{urlencode(query, quote_via=quote)}"
    if is_enabled(store.config.get("skip_signature", os.environ.get("AWS_SKIP_SIGNATURE"))):
        return url
    # The fragment takes the path that obstore appends.
    return sign_root(aws_endpoint_url_s3=f"{url}#", virtual_hosted_style_request=True).partition("#")[0]


def iterate_raw_pages(store: "S3Store", prefix: str, after: str, timeout: timedelta) -> Iterator[list[Any]]:
    """Like `store.list`, whatever the keys are. `prefix` is empty or ends with a slash. No request is repeated."""
    root = f"{store.prefix}/" if store.prefix else ""
    query = {"list-type": "2", "encoding-type": "url", "prefix": root + prefix}
    position = {"start-after": root + after} if after else {}
    context = ssl.create_default_context()
    if path := os.environ.get("AWS_CA_BUNDLE"):
        context.load_verify_locations(path)
    while True:
        url = _build_listing_url(store, query | position)
        with urllib.request.urlopen(url, timeout=timeout.total_seconds(), context=context) as reply:
            page = ElementTree.parse(reply).getroot()
        if (is_truncated := page.findtext("{*}IsTruncated")) is None:
            raise ValueError(f"the listing's reply is {page.tag}, expected ListBucketResult")
        decode_key = unquote_plus if page.findtext("{*}EncodingType") == "url" else str
        yield [
            {
                "path": decode_key(item.findtext("{*}Key", "")).removeprefix(root).removesuffix("/"),
                "size": int(item.findtext("{*}Size", "")),
                "last_modified": datetime.fromisoformat(item.findtext("{*}LastModified", "")),
                "e_tag": item.findtext("{*}ETag"),
            }
            for item in page.iterfind("{*}Contents")
        ]
        if is_truncated != "true":
            return
        if not (token := page.findtext("{*}NextContinuationToken")):
            raise ValueError("the listing is truncated, but has no NextContinuationToken")
        position = {"continuation-token": token}
