# From an unpacked Linux archive: docker build -t baton -f deploy/kubernetes/Dockerfile .
# A model that runs through --engine needs an image with a shell and that engine instead.
FROM scratch
COPY baton /baton
USER 65532:65532
ENTRYPOINT ["/baton"]
