# The build context is an unpacked release archive for Linux:
#   docker build --file deploy/Dockerfile --tag REGISTRY/meridian:VERSION .
FROM scratch
COPY meridian /usr/local/bin/meridian
COPY LICENSE /usr/share/doc/meridian/LICENSE
COPY third-party /usr/share/doc/meridian/third-party
ENV PATH=/usr/local/bin
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/meridian"]
