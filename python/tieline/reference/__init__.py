"""Solving a study, or auditing a result, with every area's data in hand. No operator has it."""
