# One stand-in

Refuting, sparing and the damping of swings were replaced by one rule of relief. On 70 tiny studies with three scarce hours, one schedule was
over 0.5% too dear before and after, and the mean wait fell from 445 to 337 s.
