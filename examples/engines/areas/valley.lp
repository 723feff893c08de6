\ A lake and a gas plant. The number at the end of a variable's name is its period.
Minimize
 cost:
  + 55 gas_0 + 900 on_0
  + 55 gas_1 + 900 on_1
  + 55 gas_2 + 900 on_2
  + 55 gas_3 + 900 on_3
  + 55 gas_4 + 900 on_4
  + 55 gas_5 + 900 on_5
  + 55 gas_6 + 900 on_6
  + 55 gas_7 + 900 on_7
Subject To
 balance_0: gas_0 + water_0 - pass_0 - ridge_0 = 90
 balance_1: gas_1 + water_1 - pass_1 - ridge_1 = 80
 balance_2: gas_2 + water_2 - pass_2 - ridge_2 = 100
 balance_3: gas_3 + water_3 - pass_3 - ridge_3 = 140
 balance_4: gas_4 + water_4 - pass_4 - ridge_4 = 160
 balance_5: gas_5 + water_5 - pass_5 - ridge_5 = 150
 balance_6: gas_6 + water_6 - pass_6 - ridge_6 = 130
 balance_7: gas_7 + water_7 - pass_7 - ridge_7 = 100
 level_0: lake_0 + water_0 = 700
 level_1: lake_1 + water_1 - lake_0 = 0
 level_2: lake_2 + water_2 - lake_1 = 0
 level_3: lake_3 + water_3 - lake_2 = 0
 level_4: lake_4 + water_4 - lake_3 = 0
 level_5: lake_5 + water_5 - lake_4 = 0
 level_6: lake_6 + water_6 - lake_5 = 0
 level_7: lake_7 + water_7 - lake_6 = 0
 least_0: gas_0 - 60 on_0 >= 0
 least_1: gas_1 - 60 on_1 >= 0
 least_2: gas_2 - 60 on_2 >= 0
 least_3: gas_3 - 60 on_3 >= 0
 least_4: gas_4 - 60 on_4 >= 0
 least_5: gas_5 - 60 on_5 >= 0
 least_6: gas_6 - 60 on_6 >= 0
 least_7: gas_7 - 60 on_7 >= 0
 most_0: gas_0 - 200 on_0 <= 0
 most_1: gas_1 - 200 on_1 <= 0
 most_2: gas_2 - 200 on_2 <= 0
 most_3: gas_3 - 200 on_3 <= 0
 most_4: gas_4 - 200 on_4 <= 0
 most_5: gas_5 - 200 on_5 <= 0
 most_6: gas_6 - 200 on_6 <= 0
 most_7: gas_7 - 200 on_7 <= 0
Bounds
 pass_0 free
 pass_1 free
 pass_2 free
 pass_3 free
 pass_4 free
 pass_5 free
 pass_6 free
 pass_7 free
 ridge_0 free
 ridge_1 free
 ridge_2 free
 ridge_3 free
 ridge_4 free
 ridge_5 free
 ridge_6 free
 ridge_7 free
Binary
 on_0 on_1 on_2 on_3 on_4 on_5 on_6 on_7
End
