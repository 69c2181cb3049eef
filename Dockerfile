# One image for nodes, sites and administration. deploy/compose.yaml runs a pool of three nodes from it.
FROM python:3.13-trixie AS build
COPY pyproject.toml setup.py MANIFEST.in README.md LICENSE /source/
COPY src /source/src
RUN python -m venv /opt/coframe && /opt/coframe/bin/pip install --no-cache-dir '/source[encoder,logs]'

FROM python:3.13-slim-trixie
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 1000 --home-dir /var/lib/coframe coframe \
    && install --directory --owner coframe --mode 0700 /var/lib/coframe
COPY --from=build /opt/coframe /opt/coframe
ENV PATH=/opt/coframe/bin:$PATH
USER coframe
WORKDIR /var/lib/coframe
EXPOSE 7400
ENTRYPOINT ["coframe"]
