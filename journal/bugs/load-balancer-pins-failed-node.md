# Behind a load balancer, one partitioned node stopped the sites

- **ID:** clients-h 1. **Found by** a model testing the clients.
- **How it showed:** HAProxy marked a partitioned node as down, but five of six sites had no accepted delta for the 150 s of the fault.
- **Cause:** the node answered 503 on a connection that stayed open. With one address, leaving the node changed nothing, so every retry used that connection.
- **Fix:** a client with one address resets the connection when it leaves the node.
- **Test:** `tests/site/test_transport.py`.
- **Cost:** such a client makes a new connection for every first or second retry. Sites of earlier releases need a load balancer that closes a failed node's connections.
