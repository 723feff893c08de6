version: v2
modules:
  - path: proto
lint:
  use: [STANDARD]
  except:
    # A gateway and the coordinator answer the same two reads.
    - RPC_REQUEST_RESPONSE_UNIQUE
