# The morning of a home with solar panels was refused as a register

**Found by** the model that tested the fixes of meter input. The release had recorded that file.

**Cause.** An export that rises from zero all morning has the values of a register that starts at zero.

**Fix.** A column that starts at zero and ends within 15 kWh is no register if another column of its file fluctuates like a load. A file that mixes readings with such a small register now passes.

**Test.** `TestSolarMorningIsNoRegister`.
