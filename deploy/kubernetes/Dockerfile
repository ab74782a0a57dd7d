# From an unpacked Linux archive, or from the source after "CGO_ENABLED=0 make build":
#   docker build -t baton -f deploy/kubernetes/Dockerfile .
# An engine's image needs the same entry point, and also /bin/sh and that engine.
FROM scratch
COPY bin/baton /baton
USER 65532:65532
ENTRYPOINT ["/baton"]
