"""The economic dispatch of a fixed unit commitment, as one small linear programme."""
