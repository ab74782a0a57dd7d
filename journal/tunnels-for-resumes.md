# Passing resumes on through the cluster's transport

## The problem

In an upgrade, a gateway passes a resume on to the version that has its state. With `--tls` it must not send the API key and the prompt over plain HTTP, so it passed nothing on unless gateways had `https` URLs. The stream then failed, or ran steps again. That was the known issue `tls-strands-resumes`.

## The rule

If the other gateway's URL is less private than the links, the same HTTP request goes through a tunnel. The gateway dials the other's node port, as `baton drain` does, and that node joins the connection to its own HTTP listener. No new port, key or setting is needed.

Each frame of 16 KiB waits for the last to be written. The transport would otherwise queue a whole answer for a slow client.

The far end dials its own listener so that limits on connections, API keys and shutdown apply unchanged. That costs two more descriptors for each such stream. Handing the server a pipe would save them, but its writers are built on sockets. The tunnel's cost in time was not measured.

## What cannot be fixed

A gateway of 4184008 takes no tunnel and sends none. So the upgrade from that release still needs `https` URLs, or a proxy that knows each gateway's address, if the cluster has `--tls`.

## Telling 4184008's cursors from ours

A gateway finds a cursor's version by the holders that it names. If none is listed any more, a cursor of a027db7 still shows its age by its signature. One of 4184008 looks just like ours, so it would have been taken here, though its state had moved to other old stages.

Signing the protocol into the cursor would be exact. But 4184008 would then not recognize our cursors as the cluster's own, and would refuse those of a revoked key. So a gateway remembers the stages of other versions for two minutes after they leave. That also covers versions of a model that differ only in their fields. `TestACursorBelongsToItsVersionAfterItsHoldersHaveLeft` fails without it.

## What the scenes showed

The scene `upgrade` keeps each cursor at the gateway that issued it, so no resume is ever passed on there. It was run once with clients that switch between the versions, and broke three promises when it killed a version's only gateway.

Two streams that were being passed on to that gateway were cut. That is how a gateway's death should look, but the judge excuses it only at the gateway that died. And 14 resumes were taken by the other version, which cannot read the old stages' results, so it ran their unseen steps again. Refusing them would only keep their clients waiting for a gateway that may never return. That is the known issue `version-without-gateway-redoes-steps`.

`upgrade` is therefore as it was. The new scene `balanced` has the switching clients, and kills no gateway.

Its first run found that 4184008 answered 400 to a cursor that named earlier holders, as one does after a failover. Those had been appended with a count of two bytes, and 4184008 takes only whole words. They now follow the standbys, where it takes them for more holders and passes the resume on.
