"""The dispatch of a fixed commitment under true squares. See journal/meshed-dispatch.md."""
