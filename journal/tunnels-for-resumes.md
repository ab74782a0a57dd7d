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

Two streams that were being passed on to that gateway were cut. That is how a gateway's death should look, but the judge excuses it only at the gateway that died. And 14 resumes were taken by the other version, which cannot read the old stages' results, so it ran their unseen steps again.

`upgrade` is therefore as it was. The new scene `balanced` has the switching clients, and kills no gateway.

Its first run found that 4184008 answered 400 to a cursor that named earlier holders, as one does after a failover. Those had been appended with a count of two bytes, and 4184008 takes only whole words. They now follow the standbys, where it takes them for more holders and passes the resume on.

The scene was also run once under `--tls`, from this program to a copy with a higher protocol number, so that resumes went through tunnels. None of 848 requests failed.

## A version with no gateway

Only a gateway of its own version can take a stage's results over. If none comes back, a stream must either fail or run those steps again, and no design can avoid both. That no step runs twice is the first promise, so it decides.

A gateway now answers 503 while a stage that the cursor names is listed under another version, for up to two minutes after the cursor was issued. The proxy keeps trying, as it does after the 409 of a version with other weights. The stream goes on when a gateway of its version is back, or at the other version once those stages have left.

The cost is that a stream fails if neither happens within the client's patience, where it used to go on at the price of a step or two. The program before the commit "Refuse a resume while another version has its results" behaves in the old way. So do gateways of 4184008, which is why `balanced` kills no gateway.
