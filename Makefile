BIN := $(CURDIR)/.venv/bin

.PHONY: proto
proto:
	$(BIN)/buf generate
	PATH="$(BIN):$$PATH" $(BIN)/python -m grpc_tools.protoc -I proto --python_out=python \
		--grpc_python_out=python --mypy_out=python --mypy_grpc_out=python proto/tieline/v1/*.proto
