"""A forecast in CSV, as a spreadsheet saves it, and the patch that it makes on an area's file.

A time is in one column, or in two for the date and the hour. Dates with dots begin with the day. A
column whose name begins with `x-` is for remarks. A PyPSA load's bare name means its `p_set`, and
any other own solver's file must have the field already. Only a whole file can drop past periods.
"""
