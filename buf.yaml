version: v2
modules:
  - path: proto
lint:
  use: [STANDARD]
  except:
    # A gateway and the coordinator answer the same two reads.
    - RPC_REQUEST_RESPONSE_UNIQUE
  ignore_only:
    # The border's messages are named for what they say.
    RPC_REQUEST_STANDARD_NAME: [proto/tieline/v1/border.proto]
    RPC_RESPONSE_STANDARD_NAME: [proto/tieline/v1/border.proto]
